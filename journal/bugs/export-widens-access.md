# An export widens the access to a file with an ACL

**Found by** the model tester of the `operator` report, find 22. The named reader lost its access, and the file's whole group gained it.

**Cause.** With an ACL, the group's bits of the mode are the ACL's mask. The replacement copied the mode and not the ACL.

**Fix.** Every replaced file, configuration files too, gets exactly its predecessor's ACL. If that had none, the one inherited from the directory is removed, which the mode would widen likewise.

**Test.** `replacement_has_exactly_the_acl_of_its_target`. The tester's script passes.
