skein_library(sweep CONTROL skein_client PkgConfig::xxhash ZLIB::ZLIB)
