# A renewal took a credential away from its readers

**Found by** a model tester, as a lead from reading the code.

**How it showed.** An operator gives `host.pem` mode 0640, so that the application's user reads it through its group. `renew-certificates` replaced it with a file of mode 0600, which that user cannot read.

**Cause.** `Access::Private` set the mode of a replaced file as well as that of a new one.

**Fix.** Every replacement keeps the mode and the ACL of its target. A new credential still has mode 0600.

**Cost.** A renewal no longer narrows a mode that was widened by mistake.

**Test.** `renewal_under_load_needs_no_restart`.
