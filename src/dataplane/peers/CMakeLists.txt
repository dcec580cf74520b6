skein_library(peers skein_exchange)
