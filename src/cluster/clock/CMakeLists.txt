skein_library(clock CONTROL skein_transport)
