# One large weight rounded all the others

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Beside a weight of 1,000,000 on a distant link, a way of 1.4 won over one of 0.9.

**Cause.** Distances had at most 32 bits. To fit 255 of the dearest link, every weight lost decimals.

**Fix.** Every weight keeps its three decimals, and distances take 64 bits in a slot that needs them.

**Not chosen.** Scaling the large weights down keeps the order of routes only while they share a large divisor. Refusing the mixture would turn away an ordinary way to say "only as a last resort".

**Cost.** Such a slot has half as many lanes in a vector, so its routes take longer. That was not timed. A weight is still a 32-bit float, so it has seven significant digits.

**Test.** `SteeredRing.AThousandthDecidesBetweenWaysOfTheGreatestWeights`. The plain search in `Steering.WeightedRoutesAndTheirTiesEqualDijkstraOnEveryInstructionSet` rounded as the solver did, and no longer does.
