find_package(PNG REQUIRED)
skein_library(scenario skein_orbit PkgConfig::toml PkgConfig::xxhash PNG::PNG)
skein_embed(skein_scenario preset_files "${PROJECT_SOURCE_DIR}/presets")
skein_embed(skein_scenario starter_files "${PROJECT_SOURCE_DIR}/examples/starter")

# GCC 12 takes the copy of a TOML date with no offset for a read of that offset.
target_compile_options(skein_scenario PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
