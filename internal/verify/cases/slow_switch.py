"""slow_switch.py SECONDS TAP...: an Ethernet switch that delays each frame. Not every kernel has netem."""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x400454CA, 0x0002, 0x1000


def attach(name: str) -> int:
    port = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(port, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP | IFF_NO_PI))
    return port


def switch(delay: float, ports: list[int]) -> None:
    port_of: dict[bytes, int] = {}
    under_way: deque[tuple[float, int, bytes]] = deque()
    while True:
        wait = max(under_way[0][0] - time.monotonic(), 0) if under_way else None
        for source in select.select(ports, [], [], wait)[0]:
            frame = os.read(source, 1 << 16)
            port_of[frame[6:12]] = source
            under_way.append((time.monotonic() + delay, source, frame))
        while under_way and under_way[0][0] <= time.monotonic():
            _, source, frame = under_way.popleft()
            for port in ports:
                if port != source and port_of.get(frame[:6], port) == port:
                    os.write(port, frame)


if __name__ == "__main__":
    switch(float(sys.argv[1]), [attach(name) for name in sys.argv[2:]])
