# `--hosts 010` was read as 8

**Found by** a model's reading of the code, and confirmed.

**Cause.** CLI11 reads integers with a base of 0. So it was with `--workers`, `--jobs` and a packet's id. The resolver reads each part of an IPv4 address likewise.

**Fix.** Those options go through `whole_number()`, which takes decimal digits only. An address given to `cluster init` or `--view-address` loses its leading zeros. `--cores`, `--seeds`, ports, `--scale` and `--set` never read octal.

**Tests.** `tests/system/test_command_line_numbers.py` and `decimal_test.cc`.
