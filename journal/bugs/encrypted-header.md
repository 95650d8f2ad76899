# An encrypted database was stored unreadable

**Found by** the model tester of the `extension` report (find 4).

**How it showed.** With SQLCipher, commits got durable tickets, and the exported file failed with "hmac check failed for pgno=1".

**Cause.** To keep page 1 out of most commits, the file replaces the header's change counter with the stored one. It did so in ciphertext too.

**Fix.** A commit whose first page lacks SQLite's magic string is refused with `Unsupported`. If pages have reserved space, as with a checksum VFS, the counter stays as SQLite wrote it.

**Cost.** Each commit of a database with reserved space includes page 1. SQLCipher's default format is refused.

**Tests.** `page_with_reserved_space_is_stored_as_sqlite_wrote_it` and `commit_with_an_encrypted_header_is_refused`.

**A variant in the export.** The model tester of the `clients9` report (find 1) showed that an export still wrote its own counter into such a page, and exited with 0 for a file that failed its HMAC.
It now leaves a page with reserved space alone: `header_of_a_page_with_reserved_space_is_not_changed`.

**A partly encrypted header.** The same find showed that commits with `cipher_plaintext_header_size = 32` got durable tickets, and that no connection could open the database again. The open runs statements before the application can set its key, and SQLite took ciphertext for the schema format.
The file interprets other fields of the header too, so such a commit is now refused: with reserved space, bytes 72 to 91 must be zero, as the format requires. The test is `commit_with_an_encrypted_header_is_refused`, and the tester's script passes.

**A variant in the import.** The model tester of the `operator10` report (find 3) showed that the switch from WAL mode broke the checksum of a `cksumvfs` file's first page. Such a file is refused, with the pragma that converts it:
`import_refuses_to_change_the_mode_of_a_file_with_page_checksums`. Refusing all reserved space would refuse the files of other builds of SQLite, which have no checksum. The script ends at the refusal. A copy that follows its advice passes, and fails on `f4ccd7a`.
The model tester of the `storage10` report (find 1) showed that the reserved bytes can begin in the WAL, so the check reads the recovered file: `import_refuses_page_checksums_that_begin_in_the_wal`.
