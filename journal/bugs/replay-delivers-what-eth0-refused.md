# A replay delivered what the receiver had refused

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A run had 20 packets as `eth0_mtu`. Its replay had them `delivered`, and was called identical.

**Cause.** A replay was given only how packets entered, and a program's change to its interface is no part of the model.

**Fix.** The file of entries also has each refusal. The replay applies it if the packet gets as far as its receiver.

**Test.** `test_what_an_interface_cannot_take_is_dropped_at_once` in `tests/system/test_endpoint_stack.py`.
