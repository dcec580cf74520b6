# Load for a server at a PoP kept the fibre that next hops had led it away from

**Found by.** A model, from reading the code while it fixed another bug.

**How it showed.** Next hops took the load to a further gateway. Its delay was 24 ms less than that of the pair's packets. `skein check` did not follow those rows at all.

**Cause.** The fibre was chosen at birth, by the shortest path, and `check` addressed the load to that fibre's gateway.

**Fix.** Both take the fibre of the gateway at which the route to the server ends.

**Test.** `test_load_along_a_path_takes_the_fibre_that_next_hops_lead_to_and_check_knows` in `tests/system/test_routing.py`.
