# Blame names only what can account for the lateness

**Problem.** Blame named the hypervisor for 0.06 of a core, and for a run that had waited 14 s for link state. An independent check run by a model saw both.
Stolen time was tried first, against a quarter of all of a host's waits, whatever they were for. Five more tests followed, each with a threshold of its own.

**The rule.** Each cause has a measured time that it can account for. The first that accounts for half of the host's own waits is named, or else the longest.

| cause, in order | accounts for |
|---|---|
| `hypervisor` | Time stolen from the forwarding threads, less a tenth of a core. At most the waits for the host's threads |
| `applications` | The time that they kept its threads from their cores, with the same bound |
| `link_state`, `edge` | The waits for those |
| `load` | The waits for workers if a thread was 85% busy. Otherwise those that [no absence explains](bugs/verdicts-and-blame.md#blame-named-the-machine-for-skeins-own-work), less the hypervisor's time and 10 ms more of what was stolen |
| `stalls` | The rest of the waits for workers |

The last four add up to the whole. The first two explain parts of those, so they are named only with a half. The hypervisor's text gives both times.

A sum over 32 cores says little of one thread. So a host reads each core's stolen time, and records that of its threads' cores. Threads that are not pinned are taken to have been on the cores that lost most.

| option | |
|---|---|
| Only raise the least share of a core, from 0.01 | It would still be named for a wait for link state, or for four times as much lateness as it took |
| Credit a theft with the time to catch up too, 1 / (1 - load) times its length | True to a queue, but at a load of 0.8 it names 0.06 of a core for 600 ms of lateness, where the old rule stopped at 240 |
| Let stolen time explain waits for link state | Nothing says that the builders were on those cores |
| Time for time, with no allowance | Tried first. On three cores of a guest that was overloaded by other programs, it named the hypervisor for 170 ms in 6 s, against 179 ms behind. |
| **Time for time, beyond a tenth of a core** | Errs towards `stalls`, which still names the host and `skein doctor` |

The others were compared on made-up waits, since a hypervisor cannot be told to steal, and the tenth is a judgement. Two unit tests had the hypervisor named for 400 ms of 920, and for 0.05 of a core. The rule allows neither, so they now steal more.

All stolen time was at first taken off `load`, though only what passed the tenth went to `hypervisor`. The rest fell to `stalls`. So a burst that kept a run 150 ms behind, with or without theft,
read "stop other work" when 200 ms were stolen in 3 s. That was seen in 3 of 12 runs on a busy guest, where 0.4.0 named the hypervisor for as little as 0.05 of a core.
The 10 ms keep a wait of 4 ms beside 9 ms of theft from being called `load`. The test of a burst still needs a quiet machine: at a quarter of a core stolen, both releases rightly name the hypervisor.

## A wait for link state was booked as work

A thread that needs an epoch blocks in the timeline. The meter of waits is a task of those same threads, so it got no look, and it booked any gap of over 2 ms to the workers. The blocked time also counted as busy.
An offline run that did little but wait for link state thus showed a full load. In real time the same wait read as `load` or `stalls`.

The meter cannot tell afterwards, since the epoch is there by the time that it looks. A counter in each cursor would include the API's threads, which wait for far epochs and hold nobody up.
So each forwarding thread has an `EpochWaits`, which the timeline's one blocking call runs. That time goes to link state, and is neither load nor an absence. It costs one load in each round of a thread's loop.

**Tests.** `Blame.NamesOnlyWhatCanAccountForTheLateness`, and `test_a_wait_for_link_state_is_not_booked_as_work` in `test_blame.py`.

## Less than a tenth of a core can make a run late

**Problem.** The demo on two cores is `late` once its threads have been away for about 20 ms in all, and the allowance for its 20 s was 2 s. Applications were given every wait for a core, though nearly all are far too short to matter.
So of nine late demos from which 1.4 to 3.1 s had been stolen, four blamed applications and five `stalls`.

**Chosen.** Each thread already summed its absences of over 0.5 ms, and for how much of those it was queued behind another thread. Both sums are now recorded.

- An absence with no other thread on the core is the hypervisor's, as far as the kernel counts stolen time. It is named if that is most of all the absence. The allowance of a tenth stays for what no absence shows.
- Applications account for no more than the queued part.
- Nothing watches the cores that endpoints are steered to. A packet needs two, and each is taken to lose the same share of time as a thread. That is a guess, made since those cores are alike to the hypervisor.

In turns with those nine, six demos were late, with 0.7 to 2.5 s stolen, and all six named the hypervisor. The time that it took was within 15% of the time for which the host had waited. Three that lost under 0.1 s were `valid`.

| option | |
|---|---|
| A smaller allowance | Short pieces grow with a thread's naps, so no one share fits both a demo and a host that polls |
| Ask the kernel who had the core | That takes a trace of the scheduler, and root |

**Left.** A thread that is queued behind another host's on the same machine still counts as crowded by applications, if those ran for as long.
