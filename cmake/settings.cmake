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
option(SKEIN_SYNTAX_ONLY "Check each file and write no object, for scripts/lint" OFF)

# With ccache installed, a second checkout or build folder costs seconds. The options let it keep precompiled headers.
find_program(SKEIN_CCACHE ccache)
if(SKEIN_CCACHE AND SKEIN_TESTS AND NOT CMAKE_CXX_COMPILER_LAUNCHER)
  set(CMAKE_CXX_COMPILER_LAUNCHER env "CCACHE_BASEDIR=${PROJECT_SOURCE_DIR}" CCACHE_NOHASHDIR=1
      CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_mtime,include_file_ctime "${SKEIN_CCACHE}")
endif()

# Most of a file's time goes to the libraries' headers and templates, so a folder pays for them once.
option(CMAKE_UNITY_BUILD "Compile each folder as one translation unit" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

# The largest unit needs about 2.5 GiB.
cmake_host_system_information(RESULT memory_mib QUERY TOTAL_PHYSICAL_MEMORY)
math(EXPR compilers "1 + ${memory_mib} / 3072")
set_property(GLOBAL PROPERTY JOB_POOLS compilers=${compilers})
set(CMAKE_JOB_POOL_COMPILE compilers)
# GCC would spend an eighth of its time on keeping under that. The tests' builds let it, as several run at once.
if(NOT SKEIN_TESTS AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  add_compile_options(--param=ggc-min-heapsize=2097152)
endif()

# Every host must compute the same epochs and traffic, so the compiler may not fuse multiply and add.
add_compile_options(-ffp-contract=off -fno-math-errno -Wall -Wextra $<$<BOOL:${SKEIN_WERROR}>:-Werror>
                    -Wno-missing-field-initializers)
if(CMAKE_UNITY_BUILD AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # In one unit a file sees its neighbours' names, and looks like a header.
  add_compile_options(-Wshadow=local -Wno-subobject-linkage)
elseif(NOT CMAKE_UNITY_BUILD)
  add_compile_options(-Wshadow)
endif()
add_compile_definitions(SKEIN_VERSION="${PROJECT_VERSION}")
if(SKEIN_SYNTAX_ONLY)
  add_compile_options(-fsyntax-only)
endif()
if(SKEIN_SANITIZE)
  add_compile_options(-fsanitize=${SKEIN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  # Clang adds these two to GCC's checks. The unit tests have not been shown to pass with them.
  if(SKEIN_SANITIZE STREQUAL "address,undefined" AND CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    add_compile_options(-fno-sanitize=float-cast-overflow,function)
  endif()
  # GCC's warnings misread instrumented code, so only the plain build gives them.
  add_compile_options(-w)
  # Tests take longer than their build under TSan, and the other way round under ASan.
  if(SKEIN_SANITIZE STREQUAL "thread")
    add_compile_options(-O2)
  else()
    add_compile_options(-O1)
  endif()
  add_compile_definitions(_GLIBCXX_ASSERTIONS SKEIN_CHECKED)
  add_link_options(-fsanitize=${SKEIN_SANITIZE})
endif()

# Without this GCC turns a prefetch for writing into one for reading. Processors that lack PREFETCHW ignore it.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-mprfchw)
endif()
