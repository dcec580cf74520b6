# An image's own proxy variables were removed

**Found by** a model, in a check of the clients and connectors.

**How it showed.** A client that was built to use a proxy on another endpoint went direct, with no warning.

**Cause.** The rule that removes the machine's `*_proxy` variables also ran over an image's environment.

**Fix.** It does not, since an image has none of the machine's variables.

**Test.** `test_an_images_own_proxy_and_numbers_in_its_arguments_reach_it`.
