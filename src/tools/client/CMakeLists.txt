skein_library(client CONTROL skein_replay skein_host PkgConfig::xxhash)
