# A tap in the trading game bought another offer

**Found by** a model tester, against the promise that a click buys the offer that it aimed at.

**How it showed.** Another player bought iron at 4 just before a tap on it, and the tap bought iron at 95. A new offer, or a wider badge at 520 px, also moved a live button under the pointer.

**Cause.** The list held still only under a hovering pointer or after a click, and a touch screen has neither before its first tap. Nothing guarded a shift of the whole page.

**Fix.** `layout-guard.ts` measures the buttons after every change of the page, and disables for one second each that has taken another's position. On a narrow screen the badges have their own line.

**Test.** `a tap does not reach an offer that has just taken the position of another` in `mistakes.test.ts` fails on the game of `f4ccd7a`.

**A variant.** The model tester of the `clients13` report (find 7) showed that a tab which outlasted a restart of the game kept its row for an id that the new game had used again. The ids of each database now begin at a
random number, which also keeps a repeated request from buying another offer: `two new databases give their first offers different ids`.
