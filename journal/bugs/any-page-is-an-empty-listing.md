# Any page with status 200 was an empty listing

**Found by** an independent test of cells and erasure.

**How it showed.** A listing that S3, or a proxy before it, answered with status 200 and another document had no objects.

**Cause.** `object_store` does not look at the name of the root element, and every field of a listing is optional.

**Fix.** The transport turns such an answer into status 502, which is tried again and then fails.

**Test.** `other_s3::a_page_that_is_no_listing_is_not_an_empty_one`.

**Cost.** A store that gives its listings a root of its own invention is refused.
