"""A client's calls about tokens, Zarr URLs and certificates."""

from typing import Any

from ._session import Session, request_id, route

Records = list[dict[str, Any]]


class AccessCalls:
    """A user sees and revokes their own tokens and URLs, and an administrator everyone's.

    An array's owner also sees and revokes the URLs that others have made of it.
    """

    _session: Session

    def create_token(self, user: str, admin: bool = False) -> str:
        """A new token for `user`. It needs an administrator's token."""
        request = {"user": user, "admin": admin}
        target = route("tokens", request_id=request_id())
        return str(self._session.call("POST", target, request)["token"])

    def tokens(self, user: str | None = None) -> Records:
        """Each working token's `id`, `user`, `admin` and `created_ms`."""
        return list(self._session.call("GET", route("tokens", user=user)))

    def revoke_tokens(self, token_id: str | None = None, *, user: str | None = None) -> Records:
        """Ends a token, or all of a user's, and their URLs. It returns once no node takes them."""
        target = route("tokens", id=token_id, user=user, request_id=request_id())
        return list(self._session.call("DELETE", target))

    def urls(
        self, *, name: str | None = None, version: int | None = None, user: str | None = None
    ) -> Records:
        """Each Zarr URL's `id`, `name`, `version`, `user` and `expires_ms`."""
        return list(self._session.call("GET", route("urls", name=name, version=version, user=user)))

    def revoke_urls(
        self,
        url: str | None = None,
        *,
        name: str | None = None,
        version: int | None = None,
        user: str | None = None,
    ) -> Records:
        """Ends a Zarr URL, given as itself or its id, or all of an array, a version or a user."""
        target = route(
            "urls", id=url, name=name, version=version, user=user, request_id=request_id()
        )
        return list(self._session.call("DELETE", target))

    def ca_pem(self) -> str:
        """A certificate for other programs to trust, which is good only for the nodes' hosts."""
        return str(self._session.call("GET", route("ca"))["pem"])
