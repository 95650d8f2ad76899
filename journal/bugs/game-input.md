# The trading game let anybody act as a player, and refused ordinary names

**Found by** the model testers of release 0.1.0, and again on `f4ccd7a`.

**How it showed.** A name in use, or a WebSocket from another site, took over that player. A price above the page's limit was accepted. `राहुल` was refused, and `/?room=secret` joined another room. At 390 px a refusal was off screen, and a long name overflowed.

**Cause.** The host checked neither the origin, the player nor the limit. The pattern lacked combining marks, and the form ignored the query.

**Fix.** A name belongs to the random token with which a browser first joined. The host refuses another origin and a higher price. The pattern has marks, the form takes the query's values, the message stays in view, and names wrap.

**Cost.** A browser that loses its local storage needs a new name. A player of an older data directory belongs to whoever joins first.

**Tests.** The second to fourth cases of `mistakes.test.ts` fail on the game of `f4ccd7a`.
