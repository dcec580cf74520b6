# Before a trace's first delay, ground links and `links.csv` lacked the link's own

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** A ground link took 0.13 ms for 2 ms. A dish's packets took its 20 ms, but `links.csv` left them out.

**Cause.** [The first fix](no-access-delay-before-traced-delay.md) reached only a dish's packets and `skein path`.

**Fix.** A ground link keeps its default, and `links.csv` and the API's link have the delay.

**Test.** The last two tests of `test_traced_delay.py`.
