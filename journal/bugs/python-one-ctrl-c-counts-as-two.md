# One Ctrl-C in Python could leave `out` empty

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** It took a script that needs over a second to leave its `with` block.

**Cause.** The terminal's SIGINT and the package's SIGTERM counted as two interrupts.

**Fix.** Only the same signal again ends skein at once, and the package sends its own once. A process group of its own was not chosen: a run that is started outside a `with` block would then outlive Ctrl-C.

**Test.** `test_one_ctrl_c_saves_the_result_however_slowly_the_script_leaves`, in `tests/system/test_python_package.py`.
