# cmake --install, the .deb, and the libraries of `make dist`.
include(GNUInstallDirs)

# DT_RPATH, unlike DT_RUNPATH, also applies to the libraries' own dependencies. The build has the same path,
# because the room that CMake would otherwise leave for it, a row of colons, means the current folder.
set(programs lazuli lazuli-compile)
set_target_properties(${programs} PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/lazuli" BUILD_WITH_INSTALL_RPATH ON)
set_property(TARGET ${programs} APPEND PROPERTY LINK_OPTIONS -Wl,--disable-new-dtags)
install(TARGETS ${programs} RUNTIME_DEPENDENCY_SET libraries RUNTIME DESTINATION bin)
install(RUNTIME_DEPENDENCY_SET libraries
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|resolv)\\.so"
        LIBRARY DESTINATION lib/lazuli COMPONENT libraries EXCLUDE_FROM_ALL)

install(FILES ../README.md ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(DIRECTORY ../docs ../examples DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(CODE "set(manual \"${CMAKE_INSTALL_DOCDIR}\")")
install(SCRIPT unlink_sources.cmake)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME lazuli)
install(FILES systemd/lazuli-node.service systemd/lazuli-replica.service DESTINATION lib/systemd/system)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME lazuli.conf)
install(DIRECTORY ../ghc DESTINATION share/lazuli)
install(FILES nodes.sbatch DESTINATION share/lazuli)

set(CPACK_PACKAGE_CONTACT "The Lazuli project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "runs a lazy functional program on many machines")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Lazuli compiles a pure subset of Haskell to native code, evaluates it on a cluster,
and saves the result in a replicated store, even when machines fail.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS cpp)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst ${CMAKE_CURRENT_SOURCE_DIR}/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
include(CPack)
