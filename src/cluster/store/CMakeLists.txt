skein_library(store CONTROL skein_transport PkgConfig::xxhash)
