# Quotas leave out the further copies of a stripe's members

A member of a stripe gets three copies while no node is fit to hold it alone. Nobody is charged for those, and `disk_bytes` leaves them out.

Charging them was rejected. They come and go with lost nodes and drains, which no user controls, so a fault could put a user over a quota and fail their jobs. A fault may cost only time.
`disk_bytes` belongs to a version, which never changes. The disks are protected by other means: `status`, `df`, the admission of jobs and the leader's moves all go by measured free space.
