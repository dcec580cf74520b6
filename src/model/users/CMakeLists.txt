skein_library(users skein_traffic)
