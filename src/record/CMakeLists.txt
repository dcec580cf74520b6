skein_library(record skein_base PkgConfig::zstd PkgConfig::xxhash)
