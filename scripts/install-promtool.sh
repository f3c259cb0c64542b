#!/usr/bin/env bash
# Unpacks Debian's promtool as build/promtool, for the tests of the alerting rules. Installing its package would start a server.
source "$(dirname "$0")/common.sh"

[[ -x build/promtool ]] && exit
directory=$(mktemp --directory)
trap 'rm -rf "$directory"' EXIT
run_as_root apt-get update -qq
(cd "$directory" && apt-get download -qq prometheus && dpkg-deb --extract prometheus_*.deb .)
install -D "$directory/usr/bin/promtool" build/promtool
