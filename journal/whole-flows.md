# Whole flows under a sample

TBD
