# A paused store node delays a backup by a minute (the fix was undone)

**Found by** a model-run review of the store. With a node paused during its download, the export of a 30 MiB store took 61.7 s.

**Cause.** gRPC waits 60 s for the answer to a keepalive ping.

**Tried.** A ping timeout of 10 s made that export take 21.0 s. But a ping's answer queues behind the download: over a 1 Mbit/s link, a model-run
test could then no longer back up a healthy store at all (3 of 3), which took 66 to 76 s before. A failed backup is worse than a late one, and no
promise bounds its time, so the default stays, and the manual states the delay.
