# A zero byte hid a JSON file's `error`

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** A log that was truncated under its writer let a failed run count.

**Cause.** The file was refused as binary before it was searched.

**Fix.** It is searched first, without its zero bytes.

**Test.** `Measures.ZeroBytesHideNoError`, in `tests/unit/tools/sweep/measures_test.cc`.
