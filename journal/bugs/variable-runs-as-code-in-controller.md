# A variable's value was run as code in `routing.controller`

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** A value with `$(...)` was run, and one with a quote reached the controller altered.

**Cause.** Replacement spared every key that is named `command`, and no other. So it also spared an `env` entry of that name.

**Fix.** It spares exactly the two settings that a shell runs. The controller's command gets quoted `export`s before it, which the resolved scenario keeps. A new key for its environment would have served too, but is one more thing to document.

`'${NAME}'` in single quotes is no longer replaced there, as in an application's command.

**Test.** `test_a_controller_gets_variables_as_text`, in `tests/system/test_settings_take_effect.py`.
