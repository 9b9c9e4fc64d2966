//! Getting ready for a statement: at most a few round trips for its locks, rowid allocations and pages.

use std::time::{Duration, Instant};

use pagefold_bytecode::{Assignment, Environment, Unsupported};
use pagefold_protocol::rows::Needs;
use pagefold_protocol::transaction::{AbortReason, Answer, Request};
use pagefold_transaction::{OnMiss, Transaction};

use super::TransactionContext;
use super::needs::StatementAdvisor;
use crate::advice::{Opening, RowAdvice};
use crate::{BusyHandler, Error, FallbackReason, StatementInfo};

/// After this many requests for one statement, what it still lacks is fetched page by page.
const MOST_REQUESTS: usize = 4;
/// One who gives up sooner than this has a short busy timeout, and may need help to get through.
const LONG_WAIT: Duration = Duration::from_secs(1);

impl TransactionContext<'_> {
    /// What a statement will need, as far as the pages in memory tell. This asks nothing of the owner.
    pub fn guess_needs(
        &mut self,
        transaction: &mut Transaction,
        statement: StatementInfo<'_>,
        environment: &mut impl Environment,
    ) -> Option<Needs> {
        let mut planner = transaction.plan_statement(statement, self).ok()?;
        let run = planner.dry_run(environment, OnMiss::Report, self).ok()?;
        Some(StatementAdvisor { context: self, planner, statement }.needs(run.access_set()).0)
    }

    /// Gets all that a statement needs, and starts its scope.
    pub fn begin_statement(
        &mut self,
        transaction: &mut Transaction,
        statement: StatementInfo<'_>,
        environment: &mut impl Environment,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), FallbackReason> {
        self.renew_turn();
        let (mut planner, fingerprint) =
            (transaction.plan_statement(statement, self)?, statement.fingerprint);
        let opening = self.advice.rows.opening.take().filter(|opening| opening.fingerprint == fingerprint);
        if self.advice.rows.kind.is_none()
            && opening.is_none()
            && !self.session.prediction(fingerprint, |it| it.should_try_rows())
        {
            transaction.go_as_pages(self);
            return Err(FallbackReason::Lost);
        }
        self.advice.rows.kind.get_or_insert(fingerprint);
        if let Some(Opening { needs, grant, .. }) = opening {
            self.advice.rows.take_grant(self.session, fingerprint, &needs, &grant);
            planner.take_opening_grant(needs.ids, &grant);
        }
        let mut advisor = StatementAdvisor { context: self, planner, statement };
        let planned = plan(&mut advisor, environment, busy_handler);
        let StatementAdvisor { planner, .. } = advisor;
        if let Some(failure @ (table, _)) = planner.id_failure() {
            RowAdvice::learn_of_ids(self.session, planner.rows(), fingerprint, failure);
            self.advice.rows.learn_from_loss(self.session, planner.file(), planner.rows(), table);
        }
        if let Some(kind) =
            self.advice.rows.kind.filter(|_| planned.is_err() && statement.program.writes_virtual_table())
        {
            self.session.prediction(kind, |it| it.learn_of_module());
        }
        if planned == Err(Unsupported::TooLong.into()) && statement.program.written_trees().next().is_some() {
            self.suspect_large(fingerprint);
            if self.lacks_trees(transaction.file()) {
                let Self { session, advice, reservation, .. } = self;
                TransactionContext { session, advice, reservation, busy_handler: Some(busy_handler) }
                    .protect_ahead(transaction);
            }
        }
        planned
    }
}

fn plan(
    advisor: &mut StatementAdvisor<'_, '_, '_>,
    environment: &mut impl Environment,
    busy_handler: &mut dyn BusyHandler,
) -> Result<(), FallbackReason> {
    advisor.planner.check_schema(advisor.context)?;
    advisor.forgo_loose_ids_on_trial();
    let (mut requests, mut fetches, mut awaited_table) = (0, false, None);
    let run = loop {
        let StatementAdvisor { context, planner, statement } = advisor;
        let may_only_read = context.advice.is_likely_reader(planner.file())
            && statement.program.written_trees().next().is_none();
        let may_ask = requests < MOST_REQUESTS && !planner.file().status().has_failed() && !may_only_read;
        let on_miss = if may_ask && !fetches { OnMiss::Report } else { OnMiss::Fetch };
        let mut run = match planner.dry_run(environment, on_miss, *context) {
            // The owner lets one writer add the row, as pages. The others get their ids once it is there.
            Err(FallbackReason::Unsupported(Unsupported::FirstRow(table, name)))
                if may_ask && awaited_table.replace(table) != Some(table) =>
            {
                let needs = advisor.needs_of_first_row(&Assignment { table, count: 1, sequence: Some(name) });
                acquire(advisor, needs, &[], busy_handler)?;
                requests += 1;
                continue;
            }
            run => run?,
        };
        if run.access_set().lacks_overflow {
            run = planner.dry_run(environment, OnMiss::Fetch, *context)?;
        }
        let (needs, is_urgent) = advisor.needs(run.access_set());
        if !may_ask || run.access_set().is_complete && !is_urgent {
            break run;
        }
        let progress = |it: &StatementAdvisor<'_, '_, '_>| {
            (it.planner.file().snapshot().version, it.planner.kept_pages().count())
        };
        let before = progress(advisor);
        acquire(advisor, needs, &run.access_set().assignments, busy_handler)?;
        // The same keys would bring no more the next time.
        let is_stuck = !run.access_set().is_complete && progress(advisor) == before;
        (requests, fetches) = (requests + 1, fetches || is_stuck);
    };
    if !advisor.planner.file().status().has_failed() {
        let access_set = run.access_set();
        advisor.context.advice.rows.widen_locks(access_set);
        advisor.learn_writes(access_set);
        advisor.prediction(|it| {
            it.learn_assignments(|table| access_set.assignments.iter().any(|it| it.table == table))
        });
    }
    let may_bear_mark = advisor.may_bear_mark();
    advisor.planner.start(run, may_bear_mark, environment, advisor.context)
}

fn acquire(
    advisor: &mut StatementAdvisor<'_, '_, '_>,
    needs: Needs,
    assignments: &[Assignment],
    busy_handler: &mut dyn BusyHandler,
) -> Result<(), Error> {
    let (context, planner, asked) = (&mut *advisor.context, &mut advisor.planner, needs.ids.len());
    let request = Request::Acquire(
        planner.request(needs, assignments, context.session.seen(), context.advice.turn.losses()).into(),
    );
    context.advice.turn.note_request();
    let since = Instant::now();
    let answer = context.await_turn(planner.file(), &request, busy_handler)?;
    let Request::Acquire(acquire) = request else { unreachable!("it was made just above") };
    match answer {
        Answer::Acquired { moved, pages, grant } => {
            context.advice.rows.take_grant(
                context.session,
                advisor.statement.fingerprint,
                &acquire.needs,
                &grant,
            );
            let moved =
                moved.inspect(|(_, changes)| context.session.advance(changes)).map(|(snapshot, _)| snapshot);
            let snapshot = moved.unwrap_or(planner.file().snapshot());
            let pages = pages.into_iter().map(|(number, fetched)| {
                Ok((number, fetched.written, context.session.receive_page(snapshot, number, fetched)?))
            });
            let pages = pages.collect::<Result<_, Error>>()?;
            planner.take_answer(acquire.needs.ids.split_at(asked).into(), &grant, moved, pages, context)
        }
        Answer::Lost(loss) => {
            context.advice.turn.has_waited_in_vain =
                loss == AbortReason::NoTurn && since.elapsed() > LONG_WAIT;
            if let Some(root) = loss.page() {
                context.advice.rows.learn_from_loss(context.session, planner.file(), planner.rows(), root);
            }
            planner.lose(loss, context);
            Ok(())
        }
        _ => Err(Error::unexpected_answer()),
    }
}
