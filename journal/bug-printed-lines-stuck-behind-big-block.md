# On a busy network, printed lines waited behind a large file's output

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** An application printed 100 lines a second and wrote 1 MB a second to a file, while an upload shared its host's interface. When the host died, the result had 9 to 91 of some 800 lines.

**Cause.** Once [output yielded to frames](bug-mirrored-output-makes-the-run-late.md), it could go as slowly as 15 kB a second. A turn still took up to 1 MiB as one block, which counts only when it is whole.

**Fix.** A turn takes what the present pace can carry in under a second. The same case then had 741 of 838 lines.

**Limit.** A large turn that is under way as the network fills still has to arrive first.

**Test.** `OutputPace.ATurnIsAsLargeAsASecondCanCarry`.
