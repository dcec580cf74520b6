skein_library(host CONTROL skein_capacity skein_run)
