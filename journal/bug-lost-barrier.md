# A barrier is `Lost` although some of its calls survived (open)

**Found by** an earlier model review of false results.

**How it shows.** A barrier follows two calls. The first is durable, and a stop keeps the second from running. The barrier's outcome is `Lost`, so a program that repeats both applies the first twice.

**Cause.** A barrier covers every earlier call of its generation, and `Lost` means that at least one is absent. The library cannot know which calls the program attributes to it.

**Why it stays.** The only other well-defined answer is a new outcome for a barrier with any surviving commit in its generation, which is nearly every one. A program that follows the manual, with one call before each
barrier and a retry after `Lost`, would then stop retrying, and in Node.js no compiler would tell it. That trades a misreading for lost writes, so it was not built. Each call's own ticket has an exact outcome.

**Test.** `lost_barrier_has_no_surviving_call` is expected to fail.
