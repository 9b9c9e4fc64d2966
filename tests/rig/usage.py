"""What a process has used."""


def peak_memory(process):
    """In MiB. One that has just ended has none."""
    with open(f"/proc/{process.pid}/status") as status:
        return sum(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))
