# Runs one file of SQLite's TCL suite with every database in Pagefold: testfixture THIS FILE.test
#
# PAGEFOLD_FILES is "*=PREFIX*", which turns each file's name into a database's. The suite also deletes,
# copies, lists and measures its files, so Tcl's `file` and `glob` are taught to do that to databases.

rename file real_file
namespace eval pagefold {
  set prefix [string range $::env(PAGEFOLD_FILES) 2 end-1]
  set harness [real_file normalize $::argv0]
  set dropped_commits 0
  set is_loaded 0

  # The suite wraps the `sqlite3` command in one of its own.
  proc connect {args} { [lindex [concat [info commands ::sqlite_orig] ::sqlite3] 0] {*}$args }

  proc load {} {
    if {$::pagefold::is_loaded} return
    set ::pagefold::is_loaded 1
    connect ::loader :memory: -vfs unix
    ::loader enable_load_extension 1
    ::loader eval {SELECT load_extension($::env(PAGEFOLD_EXTENSION))}
    ::loader close
  }

  proc name {path} { return $::pagefold::prefix[real_file tail $path] }

  proc command {args} { exec $::env(PAGEFOLD_COMMAND) {*}$args 2>@1 }

  # The answer to a query, or nothing if there is no such database.
  proc ask {path sql} {
    load
    if {[regexp {(-journal|-wal|-shm|\.tcl|\.test)$} $path]} return
    if {[catch {connect ::asker [name $path] -vfs pagefold -readonly 1}]} return
    try { ::asker eval $sql } finally { ::asker close }
  }

  proc version {path} { ask $path {PRAGMA pagefold_version} }

  proc drop {path} {
    if {[set version [version $path]] eq ""} return
    incr ::pagefold::dropped_commits $version
    command drop [name $path]
  }

  proc copy {from to} {
    drop $to
    command export [name $from] copy.tmp --force
    command import copy.tmp [name $to]
    real_file delete copy.tmp
  }
}

proc file {action args} {
  set paths [lsearch -all -inline -not $args -*]
  set path [lindex $paths 0]
  if {$action eq "delete"} {
    foreach path $paths { pagefold::drop $path }
  } elseif {$action in {copy exists size} && [pagefold::version $path] ne ""} {
    switch $action {
      copy { return [pagefold::copy {*}$paths] }
      exists { return 1 }
      size { return [tcl::mathop::* {*}[pagefold::ask $path {PRAGMA page_count; PRAGMA page_size}]] }
    }
  }
  uplevel 1 [list real_file $action {*}$args]
}

rename glob real_glob
proc glob {args} {
  set found [real_glob -nocomplain {*}$args]
  foreach {- name} [regexp -all -inline "\"$pagefold::prefix\(.*?)\"" [pagefold::command list --json]] {
    if {[string match [lindex $args end] $name]} { lappend found $name }
  }
  return $found
}

# A child that a test starts to run a script would have no extension, and write a local file.
rename exec real_exec
proc exec {program args} {
  if {$program eq [info nameofexecutable]} { set args [list $::pagefold::harness {*}$args] }
  real_exec $program {*}$args
}

# Starting SQLite again makes the unix VFS the default, and the tests would pass without us.
trace add execution sqlite3_shutdown leave {apply {args { set ::pagefold::is_loaded 0 }}}
foreach opener {sqlite3 sqlite3_open sqlite3_open16 sqlite3_open_v2} {
  trace add execution $opener enter {apply {args { pagefold::load }}}
}

# The suite moves SQLite's lock page to 64 KB, which makes files that no ordinary SQLite can read.
proc sqlite3_test_control_pending_byte {offset} { return 0x40000000 }

# The proof that the VFS was used. The runner adds the versions of the databases that are left.
trace add execution exit enter {apply {args { puts "Dropped commits: $::pagefold::dropped_commits" }}}

set argv0 [lindex $argv 0]
set argv [lrange $argv 1 end]
source $argv0
