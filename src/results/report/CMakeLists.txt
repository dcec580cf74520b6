skein_library(report skein_merge skein_link PkgConfig::xxhash)
skein_embed(skein_report web_assets "${CMAKE_CURRENT_SOURCE_DIR}/web")
