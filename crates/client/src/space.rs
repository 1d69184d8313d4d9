//! Calls about space, owners and times to live.

use halocline_core::{Result, check_name};

use super::{Call, Client, request_id};
use crate::model::{
    ArrayInfo, ArrayUsage, Prune, Pruned, Restore, SetOwner, SetPolicy, SetQuota, SetTtl, Usage,
    UsagePage,
};

impl Client {
    /// The cluster's space, and each user's.
    pub async fn usage(&self) -> Result<Usage> {
        self.json(Call::get(&["usage"])).await
    }

    /// The space of every name, or of those that one user owns.
    pub async fn usage_by_array(&self, user: Option<&str>) -> Result<Vec<ArrayUsage>> {
        let (mut all, mut after) = (Vec::new(), String::new());
        loop {
            let call = Call::get(&["usage", "arrays"]).query("after", after);
            let call = user.into_iter().fold(call, |call, user| call.query("user", user));
            let UsagePage { arrays, next } = self.json(call).await?;
            all.extend(arrays);
            let Some(next) = next else { return Ok(all) };
            after = next;
        }
    }

    /// A name's owner, ttl and space.
    pub async fn array_usage(&self, name: &str) -> Result<ArrayUsage> {
        check_name(name)?;
        self.json(Call::get(&["arrays", name, "usage"])).await
    }

    /// Makes a version current again, or else the newest that is not.
    pub async fn restore(
        &self,
        name: &str,
        version: Option<u64>,
        ttl: Option<String>,
        overwrite: bool,
    ) -> Result<ArrayInfo> {
        check_name(name)?;
        let request = Restore { request_id: request_id(), version, ttl, overwrite };
        self.json(Call::post(&["arrays", name, "restore"]).json(&request)).await
    }

    /// Sets how much longer an array stays: `7d`, say, or `never`.
    pub async fn set_ttl(&self, name: &str, ttl: &str) -> Result<()> {
        check_name(name)?;
        let request = SetTtl { request_id: request_id(), ttl: ttl.into() };
        self.bytes(Call::post(&["arrays", name, "ttl"]).json(&request)).await.map(drop)
    }

    /// Gives a name to another user. It needs an administrator's token.
    pub async fn set_owner(&self, name: &str, user: &str) -> Result<()> {
        check_name(name)?;
        let request = SetOwner { request_id: request_id(), user: user.into() };
        self.bytes(Call::post(&["arrays", name, "owner"]).json(&request)).await.map(drop)
    }

    /// Drops older versions, or says what would go. The request is given an id here.
    pub async fn prune(&self, request: Prune) -> Result<Pruned> {
        self.json(Call::post(&["prune"]).json(&Prune { request_id: request_id(), ..request })).await
    }

    /// Sets a user's quota: a size, `none` or `default`. It needs an administrator's token.
    pub async fn set_quota(&self, user: &str, quota: &str) -> Result<()> {
        let request = SetQuota { request_id: request_id(), user: user.into(), quota: quota.into() };
        self.bytes(Call::post(&["quotas"]).json(&request)).await.map(drop)
    }

    /// Changes the policy. It needs an administrator's token. The request is given an id here.
    pub async fn set_policy(&self, request: SetPolicy) -> Result<()> {
        let request = SetPolicy { request_id: request_id(), ..request };
        self.bytes(Call::post(&["policy"]).json(&request)).await.map(drop)
    }
}
