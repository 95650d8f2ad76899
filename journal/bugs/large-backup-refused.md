# A large backup cannot be restored with the settings that wrote it

**Found by** a model tester, without a script: a database of 951 MiB was written and exported, and `import` refused it for `host_backlog_mib`.

**Cause.** A database grows by many commits, and an import is one, which must fit seven eighths of the backlog.

**Fix.** `pagegate import` has a host of its own, and sizes its backlog for the largest file. It held that file in memory before it refused it. `Host::import` keeps the application's limit, and its error names the setting.

**Test.** `backup_above_the_host_backlog_is_restored`, at 6 MB against 4 MiB.
