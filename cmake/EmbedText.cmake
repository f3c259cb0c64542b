# crossflow_embed_text(NAME FILE...) concatenates text files into one C++ string literal.
# A source file in src/DIRECTORY includes it as "DIRECTORY/NAME.inc".
function(crossflow_embed_text name)
  set(text "")
  foreach(path IN LISTS ARGN)
    file(READ ${path} contents)
    string(APPEND text "${contents}\n")
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  endforeach()
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/${directory}/${name}.inc CONTENT "R\"text(@text@)text\"" @ONLY)
endfunction()
