# Exit handlers panicked, and host threads took the program's signals

**Found by** the model tester of the `extension` report (find 6), and that of the `platform` report (find 6).

**How it showed.** A wait in an `atexit` handler failed with "internal error", and aborted the flush. A handler that was registered before the first open found its database closed. A SIGTERM that the program had blocked killed it.

**Cause.** glibc destroys a thread's variables before its exit handlers, and tokio needs them. The flush was itself such a handler. Host threads blocked only SIGPIPE.

**Fix.** Once those variables are gone, each call that can wait runs on a new thread. The flush is the library's destructor, which follows all handlers. The host starts with all asynchronous signals blocked.

**Cost.** One thread for each page read or commit in an exit handler.

**Tests.** `test_c_program_commits_in_exit_handlers`.

**Not changed.** Go's runtime runs no handler or destructor (the `clients1` report, find 6), so the manual names it beside `_exit`. A flush in the last `sqlite3_close` would make each request of a pool without idle connections wait.
