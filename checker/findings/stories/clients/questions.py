"""NAME RATE SECONDS: asks 127.0.0.1:5300 about new names below NAME, and prints how many questions got no NOERROR."""
import socket, sys, time, uuid, dns.message

name, rate, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
udp.settimeout(0.01)
began, sent, good = time.time(), 0, 0
while good < rate * seconds and time.time() < began + seconds + 5:
    while sent < rate * min(time.time() - began, seconds):
        udp.sendto(dns.message.make_query(f"{uuid.uuid4()}.{name}", "A").to_wire(), ("127.0.0.1", 5300))
        sent += 1
    try:
        good += udp.recv(4096)[3] & 15 == 0
    except OSError:
        pass
print(sent - good)
