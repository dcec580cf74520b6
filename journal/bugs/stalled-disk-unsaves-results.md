# Beside a stalled disk, `fetch` called saved results `not saved`

**Who found it.** A model, reading the project's documents.

**How it showed.** One disk of three hung. `runs` listed an earlier result as `saved`, and `fetch` said `not saved`.

**Cause.** As [beside another version](other-version-unsaves-results.md), a listing took a host that refuses other stores for out of reach, and a save for one that is up with no copy.

**Fix.** If `fetch` has made what copies it can and some host is out of sight, the listing's rule decides. That covers a host with other keys too.

**Rejected.** The save's rule in a listing would call every earlier result `not saved`. The listing's rule in a save would give a new result status 0 with two copies, beside a host that is up.

**Test.** `test_a_saved_result_stays_saved_beside_a_hung_disk`.
