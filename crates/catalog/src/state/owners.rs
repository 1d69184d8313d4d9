//! Who may change what. A name has an owner for as long as any of its versions is readable.

use halocline_core::{JobId, Result, ensure};

use super::{State, names::missing};
use crate::{FIRST_USER, Job, User};

pub(super) fn check_admin(user: &User, what: &str) -> Result<()> {
    ensure!(user.admin, Denied, "only an administrator may {what}");
    Ok(())
}

impl Job {
    /// Refuses anyone but the user who submitted it, and the administrator.
    pub fn check_user(&self, user: &User) -> Result<()> {
        check_submitter(self.id, &self.submission.user, user)
    }
}

pub(crate) fn check_submitter(job: JobId, submitter: &str, user: &User) -> Result<()> {
    ensure!(
        user.name == submitter || user.admin,
        Denied,
        "job {job} belongs to {submitter:?}; only they or an administrator may do that"
    );
    Ok(())
}

impl State {
    pub(super) fn owner(&self, name: &str) -> Option<&str> {
        self.names.get(name).filter(|name| !name.readable.is_empty()).map(|name| &*name.owner)
    }

    /// Refuses to let a user change another's name.
    pub(super) fn check_owner(&self, user: &User, name: &str) -> Result<()> {
        user.check_may_change(name, self.owner(name).unwrap_or(&user.name))
    }

    /// The old owner's running jobs are refused when they come to commit.
    pub(super) fn hand_over(&mut self, name: &str, to: String) -> Result<()> {
        self.owner(name).ok_or_else(|| missing(name))?;
        self.check_known(&to)?;
        self.amend(name, |name| name.owner = to);
        Ok(())
    }

    pub(super) fn check_known(&self, user: &str) -> Result<()> {
        ensure!(
            user == FIRST_USER || self.accounts.contains_key(user) || self.has_token(user),
            NotFound,
            "there is no user named {user:?}; `halocline token create` makes one"
        );
        Ok(())
    }
}
