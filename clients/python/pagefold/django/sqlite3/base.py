from pagefold.django.base import DatabaseWrapper

__all__ = ["DatabaseWrapper"]
