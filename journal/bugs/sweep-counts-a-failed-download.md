# A sweep counted a run whose download had failed

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** The recipe's `iperf3 --json` could not connect, printed an `error` and exited 0. The run was in the means. So were runs with curl's `%{json}` of a time-out, or an error in iperf3's `--json-stream`.

**Cause.** A sweep looked only for the key `error`, and only in the files of `$SKEIN_OUT` that were named as JSON.

**Fix.** A JSON object reports a failure if the word for an error is at its top, as a key or as a value. Standard output is searched too, and any file that begins with `{`. Outside JSON files only whole objects count, so that a downloaded script's `{error: e}` does not.

| weighed, and not built | why not |
|---|---|
| A rule for each program | The next program would need another |
| Any key that begins with `error` | `error_ms` and `errors` are measures |
| Standard error too | Servers log there, with `"level": "error"` for a client that hung up |
| Every file | A capture holds other programs' JSON |

A program that reports its failure in other words, and exits 0, still needs `failure` in `measures`.

**Tests.** `AnErrorObjectFailsTheRunWhereverItIsWritten` and the next in `tests/unit/tools/sweep/measures_test.cc`, and the last in `tests/system/test_sweep_measures.py`. The stream's lines are made up after a report in iperf's tracker, since iperf 3.12 lacks that option.
