# Installation rules and the Debian package (docs/install.md).

install(TARGETS crossflow DESTINATION bin)
install(FILES crossflow@.service DESTINATION lib/systemd/system)
install(FILES 30-crossflow.conf DESTINATION lib/sysctl.d)
install(DIRECTORY ../docs ../examples ../scenarios DESTINATION share/doc/crossflow
        PATTERN __pycache__ EXCLUDE PATTERN *.py EXCLUDE)
install(PROGRAMS ../examples/send_file.py DESTINATION share/doc/crossflow/examples)
install(FILES ../README.md DESTINATION share/doc/crossflow)
install(FILES ../LICENSE DESTINATION share/doc/crossflow RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Crossflow project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "network-coded file delivery from a satellite mesh to the ground")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, python3-numpy, python3-sgp4")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
