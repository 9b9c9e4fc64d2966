//! A failed request never causes a wrong answer or a silent loss, wherever in a transaction it comes.
//!
//! `trial.py` says how that is checked. It is Python, so that the same trials run on the oldest SQLite that
//! Pagefold supports, which is Debian 12's, and on the newest, which is built from rusqlite's copy.
//! `cases.py` has what a trial can't stage, such as two failures in a row, and runs in the same ways.
//! So does `refusals.py`, which is about what the application does next.

use std::process::Command;

use pagefold_tests::{Pagefold, Ports, extension, output, repository};

#[derive(Clone, Copy)]
enum Sqlite {
    System,
    /// An argument of `scripts/build-sqlite`.
    Built(&'static str),
}

/// Validation by rows makes other requests, and SQLite's cache is emptied between statements.
#[derive(Clone, Copy)]
enum Validation {
    Pages,
    Rows,
}

fn run(sqlite: Sqlite, validation: Validation, program: &str, scenario: &str) {
    // The folder has the library under the name by which Python asks for the system's.
    let folder = match sqlite {
        Sqlite::System => None,
        Sqlite::Built(name) => {
            Some(output(Command::new(repository().join("scripts/build-sqlite")).arg(name)))
        }
    };
    let option = matches!(validation, Validation::Rows).then_some("--force-rows");
    // One claim for both, since `cargo test` may run many tests at once.
    let ports = Ports::claim();
    let proxy = ports.first + 1;
    let address = format!("127.0.0.1:{proxy}");
    let arguments = [&["--advertise", &address], option.as_slice()].concat();
    let pagefold = Pagefold::serve_in_memory(ports, &arguments);
    let mut python = pagefold.client("/usr/bin/python3");
    python.arg("-B").arg(repository().join("tests/tests/failed_requests").join(program)).arg(extension());
    python.args([proxy, pagefold.port()].map(|port| port.to_string())).arg(scenario);
    print!("{}", output(python.envs(folder.as_ref().map(|folder| ("LD_LIBRARY_PATH", folder.trim())))));
}

/// A module with a test for each of the four ways.
macro_rules! in_every_way {
    ($test:ident, $program:expr, $scenario:expr) => {
        mod $test {
            use crate::{Sqlite, Validation, run};

            #[test]
            fn oldest_by_pages() {
                run(Sqlite::System, Validation::Pages, $program, $scenario);
            }

            #[test]
            fn oldest_by_rows() {
                run(Sqlite::System, Validation::Rows, $program, $scenario);
            }

            #[test]
            fn newest_by_pages() {
                run(Sqlite::Built("bundled"), Validation::Pages, $program, $scenario);
            }

            #[test]
            fn newest_by_rows() {
                run(Sqlite::Built("bundled"), Validation::Rows, $program, $scenario);
            }
        }
    };
}

macro_rules! scenarios {
    ($($test:ident: $scenario:literal,)*) => {mod trials {$(
        in_every_way!($test, "trial.py", $scenario);
    )*}};
}

scenarios! {
    fts3_stays_right: "fts3",
    fts4_stays_right: "fts4",
    fts5_stays_right: "fts5",
    an_rtree_stays_right: "rtree",
    loading_the_schema_never_ends_a_transaction_unnoticed: "first_load",
    analyze_is_all_or_nothing: "analyze",
    modules_inside_triggers_stay_right: "triggers",
    a_blob_is_saved_or_the_application_hears: "blobs",
    a_returned_row_is_saved_or_the_application_hears: "returning",
    a_full_text_index_that_flushes_as_a_statement_ends_loses_nothing_unheard: "flushes",
    an_integrity_check_never_calls_a_sound_database_damaged: "integrity",
    a_backup_is_whole_or_fails: "backup_from",
    a_restore_is_all_or_nothing_and_ends: "backup_into",
    a_serialized_image_is_whole_or_refused: "serialize",
}

macro_rules! cases {
    ($program:ident: $($test:ident,)*) => {mod $program {$(
        in_every_way!($test, concat!(stringify!($program), ".py"), stringify!($test));
    )*}};
}

cases! {
    cases:
    failed_reads_never_say_that_the_schema_has_changed,
    an_upload_that_is_repeated_for_a_new_owner_does_not_use_up_the_time_for_retries,
    a_failed_read_beside_a_real_change_of_the_schema_is_only_an_outage,
    half_of_a_statement_that_was_busy_is_never_seen,
    a_commit_that_finds_the_server_overloaded_is_sent_again_and_saved_once,
    a_transaction_whose_only_write_has_failed_does_not_commit,
    a_refusal_that_waiting_cannot_cure_is_neither_damage_nor_a_page_of_zeros,
    a_table_that_exists_is_found_after_a_failed_read,
    what_a_module_failed_to_read_is_never_used,
    the_schema_version_is_true_after_a_failed_read,
    a_failed_flush_never_lets_the_commit_succeed,
    a_failed_flush_at_commit_leaves_the_transaction_open,
    a_commit_after_a_failed_flush_is_never_busy_and_rolled_back,
    a_failed_flush_is_made_up_for_in_a_statement_that_is_prepared_again,
    a_failed_flush_at_a_reset_never_lets_the_commit_succeed,
    a_flush_at_a_reset_that_fails_for_good_fails_the_commit,
    a_flush_at_a_reset_waits_if_the_application_has_taken_the_trace_callback,
    a_reset_waits_out_an_outage_or_an_overload_and_is_not_rolled_back,
    a_reset_that_waits_for_a_page_can_be_interrupted_and_the_next_use_fails,
    a_reset_does_not_wait_for_a_database_that_has_been_dropped,
    a_failed_flush_at_a_savepoint_leaves_the_transaction_open,
    a_release_that_has_failed_cannot_be_repeated,
    nothing_is_lost_after_a_release_that_fails_before_its_commit,
    a_predicate_locked_row_that_is_lost_after_the_trace_callback_was_taken_fails_the_next_use,
    a_failed_write_leaves_no_stale_answer_if_the_application_has_taken_the_trace_callback,
    a_failed_write_leaves_no_snapshot_if_an_authorizer_denies_pragmas,
    a_failed_write_leaves_no_snapshot_beside_a_query_that_reads_no_table,
    a_write_that_fails_at_its_reset_leaves_no_snapshot,
    a_failed_write_to_another_database_leaves_no_snapshot,
    a_cursor_reads_on_beside_a_failed_write_to_an_r_tree,
    a_blob_reads_on_after_a_write_that_has_not_failed,
}

cases! {
    endings:
    a_savepoint_can_be_rolled_back_to_after_its_release_was_busy,
    an_unheard_commit_fails_after_a_busy_statement_has_undone_the_transaction,
    an_unheard_commit_fails_after_a_late_rollback_to_a_savepoint,
    no_later_savepoint_commits_after_a_late_rollback_to_one,
    no_later_savepoint_commits_after_a_busy_one_was_rolled_back_to,
    an_unheard_rollback_ends_what_a_late_rollback_to_has_left,
    a_program_that_begins_with_a_savepoint_needs_no_rollback_after_a_late_one,
    an_unheard_commit_fails_in_plain_mode_too,
    an_unheard_rollback_by_a_temporary_r_tree_leaves_no_stale_row,
    an_interrupted_commit_does_not_fail_the_next_query,
    an_interrupted_commit_that_loses_in_plain_mode_does_not_outwait_its_busy_handler,
    nothing_is_saved_of_a_transaction_that_catches_its_errors_and_goes_on,
    a_program_that_never_rolls_back_gets_over_a_failed_transaction,
    no_lone_write_is_confirmed_in_a_failed_transaction_that_the_program_has_begun,
    a_scripts_begin_never_passes_for_the_drivers,
    a_scripts_begin_does_not_pass_for_the_drivers_in_plain_mode_either,
    an_applications_authorizer_is_obeyed_beside_ours_and_after_a_detach,
    a_program_that_never_rolls_back_recovers_though_each_job_has_a_definition,
    queries_do_not_grow_stale_in_a_failed_transaction_that_is_never_rolled_back,
    a_transaction_that_may_have_gone_unheard_is_busy_once,
    a_transaction_that_may_have_gone_unheard_is_busy_once_in_plain_mode_too,
    nothing_is_saved_after_the_release_of_an_unheard_savepoint_in_a_failed_transaction,
    only_its_own_end_lets_a_program_out_of_a_failed_transaction_whatever_went_unheard,
    only_its_own_end_lets_a_program_out_in_plain_mode_too,
    the_outermost_release_fails_though_an_inner_one_of_its_name_went_unheard,
    the_outermost_release_fails_in_plain_mode_too,
    an_outage_is_never_taken_for_a_missing_table_or_column,
    an_outage_is_never_taken_for_a_missing_table_inside_a_function,
    an_outage_is_never_taken_for_a_missing_table_in_plain_mode_either,
    a_write_whose_reset_could_not_be_heard_is_refused_before_its_first_row,
}

cases! {
    refusals:
    a_statement_that_is_refused_after_it_has_written_fails_its_transaction,
    a_query_in_a_trace_callback_does_not_keep_a_change_of_schema_busy,
    a_query_in_a_trace_callback_is_at_worst_busy_after_the_snapshot_has_moved,
    a_refused_blob_does_not_keep_a_change_of_schema_failing,
    no_local_write_commits_alone_after_a_change_of_schema_has_failed_its_transaction,
    a_commit_of_two_files_outlasts_the_working_directory_of_their_opening,
    query_only_is_read_as_sqlite_reads_it,
    no_write_succeeds_after_a_lost_commit_whatever_comes_between,
    no_write_is_lost_after_a_lost_commit_if_an_authorizer_refuses_pragmas,
    query_only_is_left_as_the_application_has_set_it,
    a_rollback_succeeds_though_a_failure_has_ended_its_transaction,
    a_late_rollback_fails_once_a_write_has_been_saved,
    foreign_keys_cannot_be_set_after_a_lost_commit,
    a_rollback_to_a_savepoint_succeeds_then_too_and_nothing_commits_after_it,
    an_unchanged_commit_whose_lock_cannot_be_confirmed_fails_and_frees_it,
    a_commit_that_is_repeated_leaves_no_super_journal,
    a_serialized_image_never_lacks_a_page,
    a_schema_is_never_called_corrupt_after_a_refusal_or_a_lost_commit_beside_a_cursor,
    a_schema_is_never_called_corrupt_after_an_outage_beside_a_cursor,
    what_a_pre_update_hook_is_shown_is_validated_though_it_was_set_inside_the_statement,
    a_full_text_index_that_checks_itself_beside_a_cursor_meets_no_conflict,
    a_full_text_index_that_checks_itself_does_not_wait_for_the_one_writer,
    a_full_text_index_that_checks_itself_leaves_its_transaction_a_reader_until_it_writes,
    a_serialized_image_lacks_no_page_beside_a_cursor_or_a_trace_callback,
    a_serialized_image_lacks_no_page_beside_a_cursor_without_sqlites_private_memory,
    a_transaction_whose_rollback_we_have_interrupted_is_never_saved,
    an_applications_trace_callback_is_told_just_what_it_would_be_on_a_local_file,
    a_trace_callback_that_is_set_just_before_a_table_is_made_is_told_of_what_follows,
    a_profile_callback_that_a_trace_callback_has_cancelled_is_never_called,
    a_profile_callback_may_query_a_database_that_is_attached_to_memory,
    what_a_trace_callback_finds_on_its_own_connection_is_validated,
    what_a_trace_callback_has_written_is_not_lost_in_a_second_run,
    a_query_in_a_profile_callback_never_ends_a_failed_transaction_unseen,
    a_failed_write_leaves_no_snapshot_if_the_application_logs_its_statements,
    a_flush_that_fails_at_a_reset_fails_the_commit_if_the_application_logs_its_statements,
    a_conflict_is_only_busy_if_the_application_logs_its_statements,
    a_conflict_with_no_journal_and_nothing_to_save_is_only_busy_on_an_unheard_connection,
    a_release_that_loses_costs_no_later_error_if_the_application_logs_and_refuses_pragmas,
    no_row_is_handed_out_by_a_statement_whose_pages_cannot_be_kept,
    a_row_that_is_handed_out_beside_a_write_that_another_file_has_made_busy_is_saved,
    a_schema_is_never_called_corrupt_beside_a_cursor_that_has_outlived_its_transaction,
    a_table_that_a_winner_has_made_is_found_after_the_lost_commit,
    the_report_of_a_lost_row_waits_for_a_call_that_passes_it_on,
    a_release_beside_an_attached_file_fails_whole_after_a_failed_read,
    a_busy_commit_saves_nothing_in_a_local_file_in_wal_mode,
    a_commit_behind_a_local_file_meets_no_conflict,
    a_new_table_beside_other_writers_and_an_attached_database_leaves_no_free_pages,
    a_writer_that_has_lost_behind_a_local_file_waits_for_the_lock_and_its_queries_do_not,
    a_conflict_at_a_spill_behind_a_local_file_is_no_io_error,
    a_write_after_a_busy_begin_that_has_reserved_a_local_file_is_saved,
    a_lone_write_that_changes_nothing_here_is_checked_before_a_local_file_commits,
    a_write_that_needs_the_lock_beside_an_attached_file_waits_for_it_once,
    a_commit_with_nothing_to_save_is_never_busy_and_rolled_back,
    a_lost_commit_with_nothing_to_save_is_busy_without_sqlites_private_memory,
    a_commit_with_no_journal_and_nothing_to_save_is_refused_before_a_local_file_commits,
    a_lost_commit_with_nothing_to_save_stays_open_when_attached_to_memory,
    a_commit_beside_a_second_database_is_busy_only_for_a_conflict_in_any_journal_mode,
    a_stray_rollback_after_a_failure_undoes_no_row_that_is_out,
    a_commit_that_is_refused_is_not_saved_by_its_rollback,
    a_commit_with_nothing_to_save_is_refused_before_any_file_commits,
    a_query_beside_an_integrity_check_that_is_not_reset_does_not_wait,
    a_busy_commit_that_is_not_reset_keeps_no_snapshot_after_the_rollback,
    a_write_beside_a_busy_one_that_is_not_reset_is_saved_or_the_next_use_fails,
    a_statement_that_a_pre_update_hook_has_seen_is_never_run_again,
    a_database_under_a_shim_is_refused,
    a_local_file_recovers_from_a_crash_in_its_commit_wherever_it_is_opened_next,
    a_local_file_that_cannot_be_written_fails_the_whole_commit,
    a_commit_that_fails_after_a_local_file_was_written_saves_neither,
    a_commit_with_no_super_journal_is_not_saved_by_half,
    a_holder_that_has_lost_its_lock_is_told_by_a_commit_that_goes_unheard_beside_another_file,
    a_lost_commit_is_undone_in_the_attached_files_that_it_has_written,
    a_failed_write_inside_a_function_leaves_no_snapshot,
}

#[test]
fn a_commit_of_two_files_that_fails_does_not_abort_a_sqlite_with_assertions() {
    let case = "a_commit_of_two_files_that_fails_does_not_abort_a_sqlite_with_assertions";
    for case in [
        case,
        "a_commit_of_two_files_is_busy_though_pages_were_written_before_the_second_joined",
        "a_lost_commit_behind_a_database_in_memory_can_be_repeated",
        "a_commit_with_no_super_journal_is_not_saved_by_half",
    ] {
        for validation in [Validation::Pages, Validation::Rows] {
            run(Sqlite::Built("bundled-debug"), validation, "refusals.py", case);
        }
    }
}
