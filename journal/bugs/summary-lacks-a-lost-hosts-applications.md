# `apps` lacked a lost host's applications

**Who found it.** A model, as a lead in an independent check on the way to 0.5.1.

**How it showed.** Of three on a host that was killed, only the one that had failed was listed.

**Cause.** Other exits were recorded only at the run's end, and no record named the applications.

**Fix.** Each exit is recorded as it happens, and every host's header lists them all. One with no exit is `lost`. As before, hosts tell each other only of failures.

**Test.** `test_a_lost_hosts_applications_are_all_listed`.
