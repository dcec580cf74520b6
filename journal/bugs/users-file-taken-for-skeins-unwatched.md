# A user's file was taken for skein's by its name

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** Edits to `.skeinrc`, or to `tls.toml` beside `tls.keys/`, were not seen.

**Cause.** Any name that began with `.skein` was skein's, and so was any file beside a folder with `authority.pem`.

**Fix.** A cluster's file must load as one, and skein's own notes go by their exact names.

**Test.** `WatchedSweep.NoFileIsSkeinsByItsNameAlone`, in `tests/unit/tools/sweep/input_watch_test.cc`.
