set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

option(SKEIN_TESTS "Build the tests and benchmarks" ON)
# A newer compiler's new warnings must not stop a user's build.
option(SKEIN_WERROR "Make warnings errors" ${SKEIN_TESTS})
set(SKEIN_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

# With CMAKE_UNITY_BUILD a folder is one translation unit, so the libraries' headers are read once for it.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

# Every host must compute the same epochs and traffic, so the compiler may not fuse multiply and add.
add_compile_options(-ffp-contract=off -fno-math-errno -Wall -Wextra -Wshadow $<$<BOOL:${SKEIN_WERROR}>:-Werror>
                    -Wno-missing-field-initializers)
add_compile_definitions(SKEIN_VERSION="${PROJECT_VERSION}")
if(SKEIN_SANITIZE)
  add_compile_options(-fsanitize=${SKEIN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  # GCC's warnings misread instrumented code, so only the plain build gives them.
  add_compile_options(-O1 -w)
  add_compile_definitions(_GLIBCXX_ASSERTIONS SKEIN_CHECKED)
  add_link_options(-fsanitize=${SKEIN_SANITIZE})
endif()
