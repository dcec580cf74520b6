# Without root, an image's root owned none of its files

**Found by.** A model, in a check of applications in images.

**How it showed.** `id -u` gave 0, but every file was of skein's user, and `getresuid` gave that id too. git stopped with "detected dubious ownership", and ssh with "Bad owner or permissions".

**Cause.** Other users get a user namespace that shows the one id as theirs. Root needs rights over the endpoint's network, which no such namespace had, so a seccomp filter only made `getuid` return 0.

**Fix.** The network namespace of an endpoint that has an image's root is made inside a user namespace that shows the id as 0. That root enters it. Other programs keep their rights over the network, since a parent namespace's rights reach down. A thread cannot make a user namespace, so a process that shares its memory and descriptors does. If the kernel refuses, the filter alone stands in, as before.

**Test.** `test_root_owns_the_images_files_and_may_change_the_network` in `tests/system/test_images.py`.

**Cost.** One short process for each such endpoint, and one more copy of the mounts for each such application. That root can no longer change the host name. By the kernel's source, iptables' `owner` match on such an endpoint is then only for that root.
