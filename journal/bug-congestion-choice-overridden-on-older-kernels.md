# Before Linux 5.19, a program's choice of congestion control was still overridden

**Found by** a model's reading of the code, which then repeated under a filter that refuses what such a kernel lacks.

**How it showed.** A socket that chose reno ran cubic, with no message.

**Cause.** [The listener](bug-congestion-choice-overridden.md) was asked for with `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`, and skein went on without one if that was refused.

**Fix.** It asks again without the flag. That works from Linux 5.6, which can lend a socket.

**Test.** `test_a_choice_holds_before_linux_5_19`.

**Cost.** On those kernels a signal can [interrupt the choice](bug-congestion-choice-fails-with-eintr.md) for as long as init works on it.
