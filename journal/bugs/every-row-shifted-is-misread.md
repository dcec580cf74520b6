# A table whose every row has an unquoted comma is misread

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** `1,2,500,` and `2,1,500,` under `seq,bytes,error` gave `bytes` a mean of 1.5.

**Cause.** [The check for shifted rows](unquoted-comma-shifts-measure.md) needs a row that differs. These bytes are also a sound table whose rows end with a comma.

**Fix.** None yet. The only remedy is to refuse both, which would break tables that 0.5.0 reads rightly.

**Test.** `test_an_unquoted_comma_in_every_row_is_noticed`, which is expected to fail.
