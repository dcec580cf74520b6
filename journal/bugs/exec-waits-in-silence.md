# `exec` waited 30 s in silence

**Who found it.** A model, reading the project's documents.

**How it showed.** With no run going and one host stopped, `exec` printed nothing until it gave up.

**Cause.** A host that takes the call and does not answer may be busy with the only run, so the wait is right. Nothing said so.

**Fix.** `exec` and `attach` name the hosts that they wait for, and for how long.

**Test.** `test_it_says_which_host_it_is_waiting_for`.
