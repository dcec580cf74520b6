# skein_embed(TARGET FUNCTION FOLDER) compiles every file of FOLDER into TARGET, and defines
#   const std::map<std::string_view, std::string_view>& skein::FUNCTION();
# which maps each file's path within FOLDER to its bytes.
function(skein_embed target function folder)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS "${folder}/*")
  set(blobs "")
  set(entries "")
  foreach(path IN LISTS files)
    file(RELATIVE_PATH name "${folder}" "${path}")
    string(MAKE_C_IDENTIFIER "${function}_${name}" symbol)
    string(APPEND blobs "asm(R\"(.pushsection .rodata\n${symbol}: .incbin \"${path}\"\n"
                        "${symbol}_end:\n.popsection)\");\n"
                        "extern \"C\" const char ${symbol}[], ${symbol}_end[];\n")
    string(APPEND entries "      {\"${name}\", {${symbol}, ${symbol}_end}},\n")
  endforeach()
  set(source "${CMAKE_CURRENT_BINARY_DIR}/${function}.cc")
  file(CONFIGURE OUTPUT "${source}" @ONLY CONTENT [[
#include <map>
#include <string_view>
@blobs@
namespace skein {
const std::map<std::string_view, std::string_view>& @function@() {
  static const std::map<std::string_view, std::string_view> files{
@entries@  };
  return files;
}
}
]])
  # Link-time optimisation cannot see the symbols that the assembler defines.
  set_source_files_properties("${source}" PROPERTIES OBJECT_DEPENDS "${files}" COMPILE_OPTIONS -fno-lto
                              SKIP_UNITY_BUILD_INCLUSION ON SKIP_PRECOMPILE_HEADERS ON)
  target_sources(${target} PRIVATE "${source}")
endfunction()
