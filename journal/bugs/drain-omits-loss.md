# A drain omits a database that lost a commit

**Found by** the model testers of the `host` report, find 6, and the `rust` report, find 13. Closing an old generation hid the loss of a later one of that name, and of 66,000 losses a drain named 65,536.

**Cause.** The registry kept one generation for each name, and silently dropped the names beyond a limit.

**Fix.** It keeps every generation whose loss no caller has seen.

**Cost.** A host that never drains keeps the name of each such generation.

**Tests.** `report_of_one_generation_keeps_the_loss_of_another` and `any_number_of_losses_is_kept`. The three scripts pass.
