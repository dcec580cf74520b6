skein_library(sandbox CONTROL skein_base PkgConfig::netlink PkgConfig::xxhash)
