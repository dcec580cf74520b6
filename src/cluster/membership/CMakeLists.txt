skein_library(membership CONTROL skein_clock)
