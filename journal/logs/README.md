# Logs

What was run and found, kept as it was written. [The decisions](../README.md) are one folder up. Every check was made by a model.

## Checks from outside

- [Studies from the manual alone](studies-from-the-manual.md): links, weather, devices, sweeps and Python, tried as a new user would
- [Checking the promises on separate machines](promise-checks.md): three checks on separate machines under faults, and what each found
- [Checking the promises with 0.5.0's features in use](promises-with-every-feature.md): 96 trials of faults and features together, and two bugs
- [Studies of routes and background users, from the manual alone](studies-of-the-network.md): each feature beside an answer worked out apart from skein, and the three faults found
- [Features on separate machines](features-on-separate-machines.md): whether those of 0.5.0 give one answer there
- [Checking release 0.5.0 from outside](check-of-0.5.0.md): a fresh clone, both packages, and the stores and examples of earlier releases
- [Checking release 0.6.0 from outside](check-of-0.6.0.md): the same, and what the shorter manual had lost
- [Independent checks on the way to 0.5.1](checks-of-0.5.1.md)
- [A second look at the fixes of 0.6.0, and at the tests that they changed](second-look-at-0.6.0.md)
- [An independent check of the sample, the lead and slack](check-of-the-background.md)
- [A second check of the background, the edge and sweeps](second-check-of-the-background.md)
- [A third check of the background, matrices, the edge and repair](third-check-of-the-background.md)
- [The outside check of 0.6.0](outside-check-of-0.6.0.md): faults, sweeps and random worlds, with nine wrong answers under `valid`, two of them open
- [Five studies from the manual of 0.6.0](studies-of-0.6.0.md): their numbers beside answers worked out apart from skein, and four faults

## Changed tests, read a second time

- [The tests that 0.6.1 changed](changed-tests-of-0.6.1.md)
- [Changed tests, checked independently](changed-tests-of-0.5.1.md)
- [Changed tests since f127570a, file by file](changed-tests-since-f127570a.md)
- [Changed tests and arguments since 7c64d223, checked independently](changed-tests-since-7c64d223.md)
- [Changed tests and arguments since 004af504, checked independently](changed-tests-since-004af504.md)
- [Changed tests since 60c2cf0a, checked independently](changed-tests-since-60c2cf0a.md)

## Suspected faults, and what came of each

- [Nine leads on faults, the store and ssh](leads-on-faults-and-the-store.md): what came of each
- [Three leads on queues](leads-on-queues.md)
- [Leads on real packets](admitted-edge.md)
- [What the documents admitted about faults](admitted-faults.md)
- [What was admitted of routes, traces and live events](admitted-routes.md)
- [What the store admitted, and its leads](admitted-store.md)

## Every run behind the figures

- [The first working version](first-working.md): the figures of the first version
- [The figures of release 0.1.0](figures-of-0.1.0.md): honest load under the first verdict
- [One host's figures, run by run](figures-of-one-host.md): every run behind the figures for one host, of release 0.3.0 and since. Twice its load was missed
- [Release 0.4.1 against 0.4.0](figures-of-0.4.1.md): sharding on one machine, and a small loss in real time
- [Release 0.4.2 against 0.4.1](figures-of-0.4.2.md): sharding on one machine, true link rates, real time, and a whole Mainsail
- [Release 0.5.0 against 0.4.0 and the first working version](figures-of-0.5.0.md): every run behind the manual's figures for one machine
- [Release 0.6.0 against 0.5.1 and the first working version](figures-of-0.6.0.md)
- [What the bug fixes cost in speed and availability](cost-of-fixes.md): old and new commits in turns, up to 0.4.0 against 0.3.0
- [What the fixes of 0.5.1 cost](cost-of-the-fixes-of-0.5.1.md)
- [What the fixes of 0.6.1 cost](costs-of-0.6.1.md)
- [Every run behind the figures for several hosts](runs-between-machines.md): every run behind the figures for several hosts, with its stolen time
