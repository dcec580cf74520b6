skein_library(front skein_exchange)
