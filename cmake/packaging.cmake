include(GNUInstallDirs)

set(man_page "${PROJECT_BINARY_DIR}/skein.1.gz")
install(TARGETS skein)
install(CODE "execute_process(COMMAND \"${PROJECT_SOURCE_DIR}/packaging/man-page\" \"$<TARGET_FILE:skein>\"
                                      \"${man_page}\" COMMAND_ERROR_IS_FATAL ANY)")
install(FILES "${man_page}" DESTINATION "${CMAKE_INSTALL_MANDIR}/man1")
install(FILES packaging/skein.bash RENAME skein DESTINATION "${CMAKE_INSTALL_DATADIR}/bash-completion/completions")
install(DIRECTORY packaging/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN "*.service")
# The manual and the examples' pages link to each other, so it has a copy, and only that has the pages.
set(as_they_are USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)
install(DIRECTORY examples presets DESTINATION "${CMAKE_INSTALL_DATADIR}/skein" ${as_they_are} PATTERN "*.md" EXCLUDE)
install(DIRECTORY docs examples licences presets DESTINATION "${CMAKE_INSTALL_DOCDIR}" ${as_they_are})
set(other_pages README.md CHANGELOG.md bench/README.md bench/validation/README.md)
foreach(page IN LISTS other_pages)
  cmake_path(GET page PARENT_PATH folder)
  install(FILES "${page}" DESTINATION "${CMAKE_INSTALL_DOCDIR}/${folder}")
endforeach()
install(CODE "set(manual \"${CMAKE_INSTALL_DOCDIR}\")
              cmake_path(ABSOLUTE_PATH manual BASE_DIRECTORY \"\${CMAKE_INSTALL_PREFIX}\")
              execute_process(COMMAND \"${PROJECT_SOURCE_DIR}/packaging/unlink-pages\" \"\$ENV{DESTDIR}\${manual}\"
                                      docs examples licences presets ${other_pages} COMMAND_ERROR_IS_FATAL ANY)")

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The skein project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "emulator of moving satellite constellations, for real applications")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "skein forwards the packets of unmodified applications through thousands of\nsatellites in real time, on one host or many.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "netbase, passwd")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA "${PROJECT_SOURCE_DIR}/packaging/postinst"
                                       "${PROJECT_SOURCE_DIR}/packaging/postrm")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "iperf3, iputils-ping, openssh-client")
# Installing irtt starts a server on every address, so the user should choose it.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS irtt)
include(CPack)
