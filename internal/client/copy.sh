# Copies the Go client here, as doc.go says.
set -eu
rm -f copy_*.go
for source in ../../client/*.go; do
  case $source in *_test.go) continue ;; esac
  name=${source##*/}
  { printf '// Code generated from client/%s. DO NOT EDIT.\n\n' "$name"; cat "$source"; } >"copy_$name"
done
