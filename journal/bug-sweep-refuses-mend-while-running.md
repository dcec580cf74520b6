# A sweep refused a mend that was made while it ran

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Every run had failed, and the user mended the script. All later runs were refused with "put it back", though the same command then ran them. A missing program that was supplied in that way was never watched again.

**Cause.** Only a resume told a run with a failed application from one that succeeded. And a file that appeared during any run was output for good.

**Fix.** The end of a run tells them apart too. A file that appears during a failing run stays watched until a later run writes it.

**Test.** `test_a_failing_program_may_be_mended_while_the_sweep_goes_on` in `tests/system/test_sweep_inputs.py`.

**Cost.** None.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
