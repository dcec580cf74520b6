skein_library(placement skein_traffic metis)
