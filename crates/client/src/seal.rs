//! Moving a cluster by copying its folders. Both calls need the token that is derived from the
//! cluster's keys.

use halocline_core::Result;

use super::{Call, Client};
use crate::model::{Attendance, Resume};

impl Client {
    /// Stops the cluster for good, until it or a copy of its folders is resumed.
    pub async fn seal(&self) -> Result<Attendance> {
        self.json(Call::post(&["recovery", "seal"])).await
    }

    /// Starts a sealed cluster again, on the machines that this client reaches.
    pub async fn resume(&self, allow_absent: bool) -> Result<Attendance> {
        self.json(Call::post(&["recovery", "resume"]).json(&Resume { allow_absent })).await
    }
}
