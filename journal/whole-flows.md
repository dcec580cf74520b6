# Whole flows under a sample

Lumps get real packets' loss at a full queue wrong: see [the error of lumps](the-error-of-lumps.md). So the flows that meet a talking pair at a busy bucket run whole, up to the last such bucket.
