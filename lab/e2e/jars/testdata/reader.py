"""Reads each path that the server lists, with the standard library's jar."""
import sys
import urllib.error
import urllib.request

opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())
for path in opener.open(sys.argv[1] + "/paths").read().decode().split():
    try:
        opener.open(sys.argv[1] + path).read()
    except urllib.error.HTTPError as refusal:
        refusal.close()
