skein_library(scheduler skein_placement PkgConfig::highway)
