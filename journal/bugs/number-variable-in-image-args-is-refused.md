# A number in a variable could not be an image's argument

**Found by** a model, in a check of the clients and connectors.

**How it showed.** `args = ["-P", "${streams}"]` was refused if `streams` was a number. So was `args = []`.

**Cause.** A text that is only a variable takes that variable's type, and `args` wanted one or more texts.

**Fix.** In `args` and `user` a variable stays text, and `args` may be empty.

**Test.** `test_an_images_own_proxy_and_numbers_in_its_arguments_reach_it`.
