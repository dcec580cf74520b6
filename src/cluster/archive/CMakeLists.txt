skein_library(archive CONTROL skein_merge skein_store PkgConfig::xxhash)
