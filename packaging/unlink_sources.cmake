# The installed manual has no source tree beside it, so links into that become plain text.
cmake_path(ABSOLUTE_PATH manual BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}")
file(GLOB_RECURSE pages "$ENV{DESTDIR}${manual}/*.md")
foreach(page IN LISTS pages)
  file(READ "${page}" text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)?(bench|ghc|journal|lib|packaging|src|tests)(/[^)]*)?\\)" "\\1" text
                       "${text}")
  file(WRITE "${page}" "${text}")
endforeach()
