"""Trigger: a user whose quota is twice the size of one copy runs the same job again and again,
with parity. Each run links all its bricks and rows, and so takes no more disk.
Expected: the charge stays the same, and every run commits.
Got: each run is charged for all the parity again, and after a few runs the job is refused as
over its quota.
The control uses copies, which take nearly twice the disk.
"""

from kit import CONTROL, Cluster, run
from parity_support import bytes_on_disks, halocline, put, whole_numbers


def main():
    lab = Cluster(8, "--brick-bytes", "256KiB")
    admin = lab.connect()
    put(admin, "sst", whole_numbers((128, 96, 96)))
    ana = lab.connect(token=admin.create_token("ana"))
    admin.set_quota("ana", 7_400_000)
    protection, jobs = "copies" if CONTROL else "parity", []
    for _ in range(10):
        try:
            job = ana["sst"].cumsum("time").submit("heat", protect=protection)
            assert job.result().protection == protection
        except (halocline.Full, halocline.JobFailed) as error:
            print(error)
            return True
        jobs.append(job.id)
        [heat] = ana.usage_by_array("ana")
        third = bytes_on_disks(lab, jobs) // 3
        print(
            f"a third of the disks: {third}; charged: {heat['bytes']}; retained: {heat['retained_bytes']}"
        )
    return heat["bytes"] > 1.2 * third


run(main)
