skein_library(record skein_users PkgConfig::zstd PkgConfig::xxhash)
