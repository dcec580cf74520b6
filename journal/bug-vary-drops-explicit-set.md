# `--vary` dropped a burst that `--set` gave

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** `--set terminal.loss_burst=100ms --vary terminal.loss=1%,2%` gave independent loss in every run, and the page said that the setting had been applied.

**Cause.** [An earlier fix](bug-set-beats-vary.md) made `--vary` a layer above `--set`, and a key withdraws its `_burst` and `_max` from lower layers.

**Fix.** Those add to their key and do not hide it, so one that was typed stays.

**Test.** `Misreading.WhatIsVariedKeepsTheBurstOrMaximumThatIsSet`.
