pkg_check_modules(archive REQUIRED IMPORTED_TARGET libarchive)
skein_library(image CONTROL skein_base PkgConfig::archive OpenSSL::Crypto)
