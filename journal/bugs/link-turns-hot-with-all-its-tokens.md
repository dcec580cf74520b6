# A link that turns hot has all its tokens

**Found by** a model that compared a lead with the exact model in 206 random worlds.

**How it shows.** A listed pair's route moved onto a link with a `burst`, which the background kept just full. It lost 58% for 42%. On a ring with a burst of 2 MB, the mean wait was 8.3 ms for 18.1. Both runs were `valid`.

**Cause.** A bucket that turned hot started from its last summary, and a summary tells only of a backlog over 0.25 ms. So the front's bucket had tokens that the background had spent.

**Fix.** As an epoch starts, each bucket that turns hot gets the background's state, whatever it is (`Tap::hand_over`).

**Test.** `test_a_link_that_turns_hot_has_only_the_tokens_that_the_background_left`.
