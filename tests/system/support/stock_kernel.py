"""Boots the distribution's own kernel in QEMU, with its default sysctls and no network.

The guest sees this machine's /usr, read-only, and a copy of the program. The kernel's package is downloaded
and unpacked beside the program, and nothing is installed.
"""

import fcntl
import shutil
import subprocess
import tempfile
from pathlib import Path

from .program import PROGRAM

MODULES = ("virtio_pci", "9pnet_virtio", "9p", "veth")
# A real machine loads these as they are asked for, and udev opens /dev/net/tun to all.
MODULES += ("bridge", "tun", "crc32c_generic", "nft_chain_nat", "nft_masq", "nft_ct", "nft_socket")
MODULES += ("nf_conntrack_netlink",)
USER = 1000
# An emulated core needs half its time for a run with no traffic, so on a busy machine the run would stop as
# behind. A guest that takes its counter for one of 12 GHz has a clock that is three to six times as slow.
SLOW_CLOCK = "tsc_early_khz=12000000 tsc=reliable clocksource=tsc"

INIT = f"""#!/busybox sh
/busybox mount -t proc proc /proc
/busybox mount -t sysfs sysfs /sys
/busybox mount -t devtmpfs devtmpfs /dev
/busybox modprobe -a {" ".join(MODULES)}
/busybox chmod 666 /dev/net/tun
# Linux makes no user namespace under a root that is not the topmost mount, nor moves the initial one.
/busybox mount -t tmpfs -o mode=755 tmpfs /guest
/busybox cp -a /busybox /etc /skein /scripts /guest/
cd /guest
/busybox mkdir proc sys dev usr run work
for name in bin sbin lib lib64; do /busybox ln -s usr/$name $name; done
for name in proc sys dev; do /busybox mount --move /$name $name; done
for name in usr work; do /busybox mount -t 9p -o trans=virtio,cache=loose,msize=500000 $name $name; done
/busybox mount -t securityfs securityfs sys/kernel/security
for profile in /*.apparmor; do
  [ -f $profile ] && /busybox dd if=$profile of=sys/kernel/security/apparmor/.load bs=4M
done
/busybox ip link set lo up
exec /busybox switch_root . /busybox sh -c '
  export HOME=/home PATH=/usr/bin:/
  for name in $(ls /scripts); do
    mkdir -m 1777 /home /tmp
    cd /home
    case $name in root_*) user=0;; *) user={USER};; esac
    /usr/bin/setpriv --reuid $user --regid $user --clear-groups bash /scripts/$name >log 2>&1
    cp -r log result /work/$name/
    sync
    cd /
    rm -rf /home /tmp
  done
  /busybox poweroff -f'
"""


def _output(*argv, **options):
    return subprocess.run(argv, check=True, stdout=subprocess.PIPE, **options).stdout


def _busybox_and_modules(packages):
    (busybox,), (modules,) = packages.glob("**/bin/busybox"), packages.glob("**/lib/modules/*")
    return busybox, modules


def _unpacked_packages():
    """A folder that holds the kernel, its modules and a static busybox. Tests only read it."""
    needs = _output("apt-cache", "depends", "linux-image-amd64", text=True).split()
    kernel = needs[needs.index("Depends:") + 1]
    folder = PROGRAM.parent / kernel
    with (PROGRAM.parent / f"{kernel}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Tests that run side by side share one copy.
        if folder.exists():
            return folder
        with tempfile.TemporaryDirectory(dir=PROGRAM.parent) as scratch:
            _output(
                "apt-get",
                "download",
                "-qq",
                "-o",
                "APT::Sandbox::User=root",
                kernel,
                "busybox-static",
                cwd=scratch,
            )
            for package in Path(scratch).glob("*.deb"):
                _output("dpkg-deb", "--extract", package, "root", cwd=scratch)
            busybox, modules = _busybox_and_modules(Path(scratch) / "root")
            _output(busybox, "depmod", "-b", modules.parents[2], modules.name)
            (Path(scratch) / "root").rename(folder)
    return folder


def _copy_modules(modules, root):
    lines = (modules / "modules.dep").read_text().replace(":", "").splitlines()
    wanted = [line.split() for line in lines if Path(line.split()[0]).name.split(".")[0] in MODULES]
    for name in {"modules.dep"}.union(*wanted):
        copy = root / "lib/modules" / modules.name / name
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(modules / name, copy)


def run_as_ordinary_user(scripts, folder, apparmor_profiles):
    """Runs named bash scripts in one boot, each with a new /home and /tmp. Root runs those named root_*.

    A script's output becomes folder/NAME/log, and its ./result becomes folder/NAME/result.
    """
    packages, root = _unpacked_packages(), folder / "initramfs"
    busybox, modules = _busybox_and_modules(packages)
    for name in ("proc", "sys", "dev", "guest", "etc", "scripts"):
        (root / name).mkdir(parents=True)
    for name in scripts:
        (folder / name).mkdir()
    _copy_modules(modules, root)
    shutil.copy(busybox, root)
    shutil.copy(PROGRAM, root / "skein")
    shutil.copytree("/etc/alternatives", root / "etc/alternatives", symlinks=True)
    for name, text in {
        "init": INIT,
        **{f"scripts/{name}": script for name, script in scripts.items()},
        "etc/hosts": "127.0.0.1 localhost\n",
        "etc/passwd": f"user:x:{USER}:{USER}::/home:/bin/sh\n",
    }.items():
        (root / name).write_text(text)
        (root / name).chmod(0o755)
    for profile in apparmor_profiles:
        features = "/etc/apparmor.d/abi/3.0"
        compiled = _output("/usr/sbin/apparmor_parser", "-QKS", "--kernel-features", features, profile)
        (root / f"{Path(profile).name}.apparmor").write_bytes(compiled)
    names = "\n".join(str(path.relative_to(root)) for path in root.rglob("*"))
    (folder / "initrd").write_bytes(
        _output(busybox, "cpio", "-o", "-H", "newc", cwd=root, input=names.encode())
    )

    (kernel,) = packages.glob("boot/vmlinuz-*")
    shares = {"usr": "path=/usr,readonly=on", "work": f"path={folder}"}
    machine = "-accel tcg,thread=multi -cpu max -smp 3 -m 2G -nographic -no-reboot -nic none"
    console = _output(
        *("qemu-system-x86_64", *machine.split()),
        *(
            "-kernel",
            kernel,
            "-initrd",
            folder / "initrd",
            "-append",
            f"console=ttyS0 quiet panic=-1 {SLOW_CLOCK}",
        ),
        *(
            word
            for tag, how in shares.items()
            for word in ("-virtfs", f"local,mount_tag={tag},security_model=none,{how}")
        ),
        stdin=subprocess.DEVNULL,
        timeout=600 * len(scripts),
        # Linux shares a core by sessions first, and the tests' own has to cover every core.
        start_new_session=True,
    )
    assert all((folder / name / "log").exists() for name in scripts), console.decode(errors="replace")
