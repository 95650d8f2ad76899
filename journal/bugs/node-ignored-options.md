# `openOrCreate` ignored an epoch

**Found by** the model tester of the `nodejs` report, find 21.

**How it showed.** JavaScript passed `{ epoch: 1 }`, and fenced an owner of epoch 5.

**Cause.** The method had no second parameter.

**Fix.** It takes `epoch` and `pragmas`, and refuses any other option.

**Test.** `openOrCreate applies its options, and refuses others` in `results.test.ts` fails on `f4ccd7a`. The tester's script passes.
