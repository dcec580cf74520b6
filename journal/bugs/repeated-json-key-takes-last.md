# A repeated JSON key gave its last value

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** One of two numbers stood for the run, and a later `null` hid an `error`.

**Cause.** The library's builder keeps only the last.

**Fix.** Values are built from the parser's events. Each is seen as it ends, and a repeated key then holds a word, so it has no mean.

**Test.** `Measures.AKeyThatComesTwiceHasNoMean`, in `tests/unit/tools/sweep/measures_test.cc`.
