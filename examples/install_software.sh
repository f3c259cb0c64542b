#!/bin/sh
# An operations.software_installer. The node runs it as: install_software.sh UPLOAD EMPTY_DIRECTORY
# It must leave the new executable at EMPTY_DIRECTORY/crossflow, change nothing else, and exit with 0.
#
# UPLOAD is a Debian package of Crossflow, or the executable itself. Whoever has an operator's key can then run any
# program as the node's user. To prevent that, verify your own release signature here, before the unpacking.
set -eu

case $1 in
  *.deb)
    dpkg-deb --extract "$1" "$2/package"
    ln -s package/usr/bin/crossflow "$2/crossflow"
    "$2/crossflow" --version  # Names a missing library, before the node has stopped.
    ;;
  *) install -m 0700 "$1" "$2/crossflow" ;;
esac
